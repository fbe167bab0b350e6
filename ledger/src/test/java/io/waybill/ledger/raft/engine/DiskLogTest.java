package io.waybill.ledger.raft.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.google.common.io.MoreFiles;
import io.waybill.ledger.raft.LogSyncs;
import io.waybill.ledger.raft.MachineClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class DiskLogTest {
    @TempDir
    Path folder;

    private final List<String> halts = new ArrayList<>();

    @Test
    void truncatingForgetsTheEntriesAndTheMembersThatTheyNamed() {
        DiskLog log = open(new ConfigurationManager());
        log.appendEntries(List.of(members(1), members(2), members(3)));
        assertThat(log.truncateSuffix(1)).isTrue();
        assertThat(log.getEntry(2)).isNull();
        assertThat(log.truncateSuffix(5)).isTrue();
        log.shutdown();

        ConfigurationManager members = new ConfigurationManager();
        log = open(members);
        assertThat(log.getLastLogIndex()).isEqualTo(1);
        assertThat(members.getLastConfiguration().getId()).isEqualTo(new LogId(1, 1));
        log.shutdown();
    }

    @Test
    void damageThatACompactionMeetsIsCalledDamage() throws IOException {
        DiskLog first = open(new ConfigurationManager());
        first.appendEntries(
                LongStream.rangeClosed(1, 100).mapToObj(DiskLogTest::data).toList());
        first.shutdown();
        DiskLog log = open(new ConfigurationManager()); // which turns the entries into a table file
        Path table = Collections.max(
                MoreFiles.listFiles(folder).stream()
                        .filter(file -> file.toString().endsWith(".sst"))
                        .toList(),
                Comparator.comparingLong(file -> file.toFile().length()));
        byte[] content = Files.readAllBytes(table);
        content[content.length / 2] ^= 1;
        Files.write(table, content, StandardOpenOption.WRITE);
        log.appendEntries(List.of(data(100)));
        assertThatThrownBy(Internal.of(RocksDBLogStorage.class, "db", RocksDB.class)
                        .get(log)::compactRange)
                .hasMessageContaining("checksum");

        assertThat(log.appendEntries(List.of(data(101)))).isZero();

        assertThat(halts).singleElement().asString().contains("is damaged");
        log.shutdown();
    }

    private static LogEntry data(long index) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        entry.setData(ByteBuffer.allocate(10_000));
        return entry;
    }

    private DiskLog open(ConfigurationManager members) {
        LogStorageOptions options = new LogStorageOptions();
        options.setGroupId(Engine.GROUP);
        options.setConfigurationManager(members);
        options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
        DiskLog log =
                new DiskLog(folder.toString(), new RaftOptions(), MachineClock.system(), new LogSyncs(), halts::add);
        assertThat(log.init(options)).isTrue();
        return log;
    }

    private static LogEntry members(long index) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
        entry.setId(new LogId(index, 1));
        entry.setPeers(List.of(new PeerId("node" + index, 1)));
        return entry;
    }
}
