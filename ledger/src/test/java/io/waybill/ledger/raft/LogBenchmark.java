package io.waybill.ledger.raft;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Measures the log alone, on three processes. Up to 4,000 commands a second, each comes with two reads.
 *
 * <p>Arguments: an empty directory, the first of six ports, then steps {@code FAULT:RATE:SECONDS}. A rate of 0 is as
 * fast as possible. With the fault {@code none} all nodes propose, and with {@code stale} the store refuses every
 * command at once. With {@code KILL}, {@code deaf}, {@code STOP} or {@code cut} the followers propose,
 * and that happens to the leader a second in. With {@code rebuild} one follower is emptied and started again, while
 * the other nodes propose. With {@code return} it keeps its data and stays away for half of the step, and with
 * {@code stutter} it is frozen for 200 ms in every 400. With {@code pauses} all are frozen for 700 ms in every 1,400.
 *
 * <p>{@code -DmarkMillis=N} makes each write to storage take that long.
 *
 * <p>{@code -Dkeys=N -Duntil=MILLIS} preloads the keys of the day before that time. With {@code age} the clocks then
 * run 600 times too fast, and keys are sent again from either side of the end of their 24 hours.
 */
final class LogBenchmark {
    private record Child(Process process, BufferedReader replies) {
        void send(String line) throws IOException {
            process.outputWriter().append(line).append('\n').flush();
        }

        String ask(String line) throws IOException {
            send(line);
            return replies.readLine();
        }
    }

    public static void main(String[] args) throws Exception {
        if (!Files.exists(Path.of(args[0], "node0"))) {
            BenchmarkNode.KEYS.loadInto(Stream.of("node0", "node1", "node2")
                    .map(node -> Path.of(args[0], node, "store"))
                    .toList());
        }
        List<Child> nodes = new ArrayList<>();
        try {
            for (int i = 0; i < 3; i++) {
                nodes.add(spawn(args, i));
            }
            for (String step : List.of(args).subList(2, args.length)) {
                run(step, nodes, args);
            }
        } finally {
            nodes.forEach(node -> node.process.destroyForcibly());
        }
    }

    private static void run(String step, List<Child> nodes, String[] args) throws Exception {
        String leaderId = "";
        for (Child node : nodes) {
            leaderId = node.ask("leader");
        }
        int place = Integer.parseInt(leaderId);
        Child leader = nodes.get(place);
        String fault = step.substring(0, step.indexOf(':'));
        long millis = 1000 * Long.parseLong(step.substring(step.lastIndexOf(':') + 1));
        Child victim = fault.matches("rebuild|stutter|return") ? nodes.get((place + 1) % 3) : nodes.get(place);
        List<Child> proposers = nodes.stream()
                .filter(node -> fault.matches("none|stale|age|pauses") || !node.equals(victim))
                .toList();
        sendAll(proposers, step + ":" + proposers.size());
        Thread.sleep(1000);
        switch (fault) {
            case "KILL" -> signal(leader, "KILL");
            case "rebuild" -> {
                signal(victim, "KILL");
                victim.process.waitFor();
                nodes.set(nodes.indexOf(victim), restart(args, nodes.indexOf(victim), true));
            }
            case "return" -> {
                signal(victim, "KILL");
                Thread.sleep(millis / 2);
                nodes.set(nodes.indexOf(victim), restart(args, nodes.indexOf(victim), false));
            }
            case "stutter" -> pauseOften(List.of(victim), 200, millis);
            case "pauses" -> pauseOften(nodes, 700, millis);
            case "STOP" -> signal(leader, "STOP");
            case "cut" -> leader.send("block all");
            case "deaf" -> sendAll(proposers, "block " + place);
            default -> {}
        }
        for (Child node : proposers) {
            System.out.println(step + (node.equals(leader) ? "  leader   " : "  follower ") + node.replies.readLine());
        }
        switch (fault) {
            case "KILL" -> nodes.set(place, restart(args, place, false));
            case "STOP" -> signal(leader, "CONT");
            case "cut", "deaf" -> sendAll(nodes, "block none");
            default -> {}
        }
        Thread.sleep(1000);
    }

    private static void pauseOften(List<Child> nodes, long pauseMillis, long stepMillis) throws Exception {
        for (long i = 0; i < (stepMillis - 2000) / pauseMillis / 2 * 2; i++) {
            for (Child node : nodes) {
                signal(node, i % 2 == 0 ? "STOP" : "CONT");
            }
            Thread.sleep(pauseMillis);
        }
    }

    private static void sendAll(List<Child> nodes, String line) throws IOException {
        for (Child node : nodes) {
            node.send(line);
        }
    }

    private static Child restart(String[] args, int place, boolean empty) throws IOException {
        if (empty) {
            TestCluster.delete(Path.of(args[0], "node" + place));
        }
        long start = System.nanoTime();
        Child node = spawn(args, place);
        node.ask("leader");
        System.out.printf("  serving again after %.1f s%n", (System.nanoTime() - start) / 1e9);
        return node;
    }

    private static void signal(Child node, String name) throws Exception {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.process.pid())
                .start()
                .waitFor();
    }

    private static Child spawn(String[] args, int place) throws IOException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), BenchmarkNode.class.getName()));
        command.addAll(List.of(args[0], args[1], String.valueOf(place)));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        return new Child(process, process.inputReader());
    }
}
