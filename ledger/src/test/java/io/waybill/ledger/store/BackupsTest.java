package io.waybill.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupsTest {
    @TempDir
    Path root;

    private Path backup;

    @BeforeEach
    void save() {
        backup = root.resolve("backup");
        try (Store store = Store.open(root.resolve("store"))) {
            for (byte index = 1; index <= 3; index++) {
                Command put = new Command(null, List.of(), List.of(new Edit.Put(new byte[] {index}, new byte[100])));
                store.apply(List.of(new Entry(index, 1000, ByteBuffer.wrap(Commands.encode(put)))));
                store.checkpoint(root.resolve("flush" + index));
            }
            Backups.save(store, backup);
        }
    }

    @Test
    void aSaveDeletesTheDraftOfOneThatWasKilled() throws IOException {
        Path killed = Files.createDirectories(root.resolve(".saving-1/backup")).getParent();
        Path running = Files.createDirectory(root.resolve(".saving-2"));
        for (Path old : List.of(killed, backup)) {
            Files.setLastModifiedTime(old, FileTime.from(Instant.now().minus(Duration.ofDays(1))));
        }

        try (Store store = Store.open(root.resolve("store"))) {
            Backups.save(store, root.resolve("next"));
        }

        assertThat(killed).doesNotExist();
        assertThat(List.of(running, backup)).allMatch(Files::exists);
    }

    @Test
    void noDraftInUseIsDeletedOnADiskWhoseClockIsBehind() throws IOException {
        Path own = Files.createDirectory(root.resolve(".saving-1"));
        Path running = Files.createDirectory(root.resolve(".saving-2"));
        for (Path draft : List.of(own, running)) {
            Files.setLastModifiedTime(draft, FileTime.from(Instant.now().minus(Duration.ofDays(1))));
        }

        Backups.deleteLeftoversBeside(own);

        assertThat(List.of(own, running)).allMatch(Files::exists);
    }

    @Test
    void anyFileThatIsMissingCutOrChangedIsNoticed() throws IOException {
        Random random = new Random(1);
        for (Path file : MoreFiles.listFiles(backup)) {
            byte[] whole = Files.readAllBytes(file);
            Files.delete(file);
            assertRefused(backup);
            if (whole.length > 0) {
                Files.write(file, Arrays.copyOf(whole, random.nextInt(whole.length)));
                assertRefused(backup);
                byte[] changed = whole.clone();
                changed[random.nextInt(whole.length)] ^= 1;
                Files.write(file, changed);
                assertRefused(backup);
            }
            Files.write(file, whole);
        }
        assertThat(Backups.verify(backup).rows()).isEqualTo(3);
    }

    @Test
    void aBackupOfTheFirstReleaseOpensButNotWithItsManifestCut() throws IOException {
        Path old = root.resolve("old");
        try (Database database = Database.open(root.resolve("old store"), false)) {
            for (byte index = 1; index <= 3; index++) {
                Batch batch = new Batch();
                batch.put(Space.ROWS, new byte[] {index}, new byte[100]);
                batch.put(
                        Space.POSITION,
                        Position.KEY,
                        new Packer().tag(2).number(index).number(1000).number(0).pack());
                database.write(batch);
                database.flush();
            }
            database.checkpoint(old);
        }
        assertThat(Backups.verify(old)).isEqualTo(Backups.verify(backup));

        Path manifest = old.resolve(Files.readString(old.resolve("CURRENT")).strip());
        byte[] whole = Files.readAllBytes(manifest);
        for (int length = whole.length - 1; length >= 0; length -= 23) {
            Files.write(manifest, Arrays.copyOf(whole, length));
            assertThatThrownBy(() -> Backups.verify(old)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void onlyTheOwnerCanReadAStoreOrABackup() throws IOException {
        for (Path path : List.of(root.resolve("store"), backup, backup.resolve("CURRENT"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .endsWith("------");
        }
    }

    @Test
    void damageToTheNodesFilesLeavesItsBackupWhole() throws IOException {
        for (Path file : MoreFiles.listFiles(root.resolve("store/current"))) {
            Files.writeString(file, "damage");
        }

        assertThat(MoreFiles.listFiles(backup))
                .noneSatisfy(file -> assertThat(file).hasBinaryContent("damage".getBytes(UTF_8)));
    }

    private void assertRefused(Path damaged) {
        assertThatThrownBy(() -> Backups.verify(damaged)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> Backups.restore(damaged, root.resolve("restored")))
                .isInstanceOf(UncheckedIOException.class);
    }
}
