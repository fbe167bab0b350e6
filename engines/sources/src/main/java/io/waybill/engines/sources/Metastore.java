package io.waybill.engines.sources;

import java.io.File;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hive.conf.HiveConf;
import org.apache.hadoop.hive.metastore.FileFormatProxy;
import org.apache.hadoop.hive.metastore.HiveMetaStore;
import org.apache.hadoop.hive.metastore.PartitionExpressionProxy;
import org.apache.hadoop.hive.metastore.RetryingHMSHandler;
import org.apache.hadoop.hive.metastore.TSetIpAddressProcessor;
import org.apache.hadoop.hive.metastore.api.FileMetadataExprType;
import org.apache.hadoop.hive.metastore.txn.TxnDbUtil;
import org.apache.hadoop.hive.ql.io.sarg.SearchArgument;
import org.apache.hadoop.hive.serde2.typeinfo.PrimitiveTypeInfo;
import org.apache.thrift.server.TThreadPoolServer;
import org.apache.thrift.transport.TServerSocket;

/**
 * Hive's own metastore, on Derby in the working directory. Hive's launcher would listen on every interface. It prints its URI once it
 * listens, and ends with its standard input.
 */
public final class Metastore {
    private Metastore() {}

    /** The metastore makes a directory for each table, which S3 has no need of. */
    public static final class Buckets extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("s3://warehouse");
        }

        @Override
        public File pathToFile(Path path) {
            return new File("buckets", path.toUri().getPath());
        }

        @Override
        public FileStatus getFileStatus(Path path) {
            return new FileStatus(0, true, 1, 1, 0, path);
        }
    }

    /** Hive's own is part of its query engine. Iceberg's tables have no partitions in the metastore. */
    public static final class NoPartitions implements PartitionExpressionProxy {
        @Override
        public String convertExprToFilter(byte[] expression) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean filterPartitionsByExpr(
                List<String> columns,
                List<PrimitiveTypeInfo> types,
                byte[] expression,
                String fallback,
                List<String> names) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileMetadataExprType getMetadataType(String format) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileFormatProxy getFileFormatProxy(FileMetadataExprType type) {
            throw new UnsupportedOperationException();
        }

        @Override
        public SearchArgument createSarg(byte[] expression) {
            throw new UnsupportedOperationException();
        }
    }

    public static void main(String[] args) throws Exception {
        HiveConf settings = new HiveConf();
        settings.set("hive.metastore.schema.verification", "false");
        settings.set("datanucleus.schema.autoCreateAll", "true");
        settings.set("hive.metastore.try.direct.sql", "false");
        settings.set("hive.metastore.disallow.incompatible.col.type.changes", "false");
        settings.set(
                "hive.metastore.warehouse.dir", new File("warehouse").toURI().toString());
        settings.set("hive.metastore.expression.proxy", NoPartitions.class.getName());
        settings.set("fs.s3.impl", Buckets.class.getName());
        TxnDbUtil.prepDb(settings);
        var handler = RetryingHMSHandler.getProxy(
                settings, new HiveMetaStore.HMSHandler("metastore", settings, false), false);
        var socket = new TServerSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var server = new TThreadPoolServer(
                new TThreadPoolServer.Args(socket).processor(new TSetIpAddressProcessor<>(handler)));
        Thread.ofPlatform().daemon().start(server::serve);
        System.out.println("thrift://127.0.0.1:" + socket.getServerSocket().getLocalPort());
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }
}
