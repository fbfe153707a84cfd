package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    @Test
    void aLevelWaitsForRoomAndIsSentWhole() {
        var unwritten = new ArrayDeque<CompletableFuture<Void>>();
        var window = new SendWindow(
                _ -> {
                    unwritten.add(new CompletableFuture<>());
                    return unwritten.getLast();
                },
                Runnable::run);
        var megabyte = new byte[1 << 20];
        for (int part = 0; part < 500; part++) {
            window.add(megabyte);
        }

        for (int part = 0; part < 500; part++) {
            assertThat(unwritten).hasSizeBetween(1, 8);
            unwritten.remove().complete(null);
        }
        assertThat(unwritten).isEmpty();
    }
}
