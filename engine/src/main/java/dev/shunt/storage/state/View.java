package dev.shunt.storage.state;

import dev.shunt.storage.disk.DiskVersion;
import dev.shunt.storage.disk.LayerChains;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** A shard at the end of an epoch. What it says never changes; the next view shares all images that stay the same. */
record View(
        long epoch, LayerChains layout, Int2ObjectOpenHashMap<LayerImage> images, DiskVersion disk, Mirrors mirrors) {
    SealedLayer layer(int layer) {
        return new SealedLayer(layer, images.getOrDefault(layer, LayerImage.EMPTY), disk, mirrors.get(layer));
    }
}
