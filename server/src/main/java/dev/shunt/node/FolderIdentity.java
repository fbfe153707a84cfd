package dev.shunt.node;

import dev.shunt.topology.Format;
import dev.shunt.transport.Founding;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whose a folder is: its format, its node, its cluster and its {@link Founding}. That is kept twice with a checksum, so that
 * damage does not pass for another node's folder. Every release also reads and writes the plain file {@code identity}.
 */
final class FolderIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(FolderIdentity.class);
    private static final Pattern OWNER = Pattern.compile("format (\\d{1,9}), [ -~]+");
    private static final Pattern DIGIT = Pattern.compile("\\p{Nd}");
    private static final String SEPARATOR = "\t";

    private final NodeFolder folder;
    private final NodeSettings settings;
    private final String owner;
    private final Path plain;
    private final List<CheckedFile> copies;

    FolderIdentity(NodeFolder folder, NodeSettings settings) {
        this.folder = folder;
        this.settings = settings;
        owner = "format %d, %s of %s".formatted(Format.DISK.version(), settings.self(), settings.clusterIdentity());
        plain = folder.path().resolve("identity");
        copies = List.of(
                new CheckedFile(folder.path().resolve("founding")),
                new CheckedFile(folder.path().resolve("founding.copy")));
    }

    static boolean isOfThisFormat(NodeFolder folder) throws IOException {
        return new CheckedFile(folder.path().resolve("founding"))
                .read()
                .filter(line -> line.startsWith("format " + Format.DISK.version() + ","))
                .isPresent();
    }

    /** Refuses a folder of another node, cluster or format, and leaves it as it was. Mends the files of its own. */
    Founding verify() throws IOException {
        for (CheckedFile copy : copies) {
            Optional<String> line = copy.read();
            if (line.isPresent()) {
                int end = line.get().lastIndexOf(SEPARATOR);
                requireOwner(line.get().substring(0, end));
                return save(Founding.parse(line.get().substring(end + 1)));
            }
        }
        return save(withoutSoundCopy());
    }

    /** Writes only what differs, so that a node can start on a full disk. */
    Founding save(Founding founding) throws IOException {
        String line = owner + SEPARATOR + founding.text();
        for (CheckedFile copy : copies) {
            if (!copy.read().equals(Optional.of(line))) {
                copy.write(line);
            }
        }
        if (!readPlain().equals(Optional.of(owner))) {
            CheckedFile.replace(plain, owner);
        }
        return founding;
    }

    private Founding withoutSoundCopy() throws IOException {
        Optional<String> found = readPlain();
        boolean legible = found.isEmpty()
                || found.get().equals(owner)
                || OWNER.matcher(found.get()).matches();
        if (legible && found.isPresent()) {
            requireOwner(found.get());
        }
        if (legible && copies.stream().noneMatch(copy -> Files.exists(copy.path())) && !folder.hasData()) {
            return Founding.UNKNOWN;
        } else if (isOnlyNode() && Files.exists(folder.log())) {
            // There is no other copy of its data, and no other node for it to mislead.
            return Founding.Known.draw();
        }
        LOG.warn(
                "Damage hides which cluster this folder belongs to. Its data is now in {}, and the node starts empty.",
                folder.setDataAside());
        return Founding.UNKNOWN;
    }

    private boolean isOnlyNode() throws IOException {
        return settings.peers().size() == 1
                && folder.shape().orElse(settings.founding()).nodes().size() == 1;
    }

    private void requireOwner(String found) throws IOException {
        Matcher format = OWNER.matcher(found);
        Optional<String> refusal = format.matches()
                ? Format.DISK.refusal("The folder " + folder.path(), Integer.parseInt(format.group(1)))
                : Optional.empty();
        if (refusal.isPresent()) {
            throw new IOException(refusal.get());
        } else if (!withAsciiDigits(found).equals(withAsciiDigits(owner))) {
            throw new IOException("%s holds %s, and not %s".formatted(folder.path(), found, owner));
        }
    }

    /** Release 0.4 wrote the numbers in the digits of its locale. */
    private static String withAsciiDigits(String owner) {
        return DIGIT.matcher(owner)
                .replaceAll(digit -> Integer.valueOf(digit.group()).toString());
    }

    private Optional<String> readPlain() throws IOException {
        return Files.exists(plain)
                ? Optional.of(new String(Files.readAllBytes(plain), StandardCharsets.UTF_8).strip())
                : Optional.empty();
    }
}
