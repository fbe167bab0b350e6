package io.waybill.catalog.simulation;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What all the parts of one run share. */
final class World {
    static final String WAREHOUSE = "s3://warehouse";
    static final String NAMESPACE = "freight";

    /** One more name than there are tables at first, for renames and copies. */
    static final List<String> NAMES = List.of("a", "b", "c");

    /** A kind of work. Each seed leaves some out and favours others, so that it goes deep into a few. */
    enum Theme {
        DELETES,
        RUNS,
        REFS,
        NAMES,
        REGISTERS,
        BACKUPS,
        MANAGED
    }

    final Scheduler scheduler;
    final Weather weather;
    final SimulatedLog log;
    final Lake lake;
    final Contents contents;
    final Planner planner;
    final History history = new History();
    final List<Attempt> attempts = new ArrayList<>();

    /** The names for which a client has accepted a loss of history. */
    final Set<String> accepted = new HashSet<>();

    final List<Run> runs = new ArrayList<>();

    /** For each list and manifest that a stock client has written, the id of its snapshot. */
    final Map<String, Long> writtenFor = new HashMap<>();

    /** Versions whose metadata files someone has kept a note of. */
    final List<Version> registrable = new ArrayList<>();

    /** Clients, the network and the log, none of which is ever killed. */
    final Scheduler.Machine outside;

    /** What happened how often, to show that a run that passed was not an empty one. */
    final Multiset<String> coverage = TreeMultiset.create();

    /** The share of work that goes to the first table. */
    final double heat;

    /** Whether the last request that had to be sent again was kept out by a deletion. */
    boolean metADeletion;

    /** Mostly low or none, since a node stops overlapping its file checks once one has failed. */
    private final double lostUploads;

    boolean hasWindows;

    private final Map<Theme, Integer> weights = new EnumMap<>(Theme.class);

    /** @param focus the only themes, or none to draw them */
    World(long seed, Set<Theme> focus) {
        scheduler = new Scheduler(seed);
        lake = new Lake(scheduler::millis);
        contents = new Contents(lake);
        planner = new Planner(this);
        weather = new Weather(scheduler);
        heat = scheduler.pick(List.of(0.0, 0.5, 0.95));
        lostUploads = scheduler.pick(List.of(0.0, 0.0, 0.03, 0.3));
        for (Theme theme : Theme.values()) {
            weights.put(theme, focus.isEmpty() ? scheduler.pick(List.of(0, 1, 1, 4)) : focus.contains(theme) ? 8 : 0);
        }
        log = new SimulatedLog(scheduler);
        outside = scheduler.new Machine();
    }

    /** Gives every table a window. A window's file is not all of its table, so such a run registers none by choice. */
    World withWindows() {
        hasWindows = true;
        weights.put(Theme.REGISTERS, 0);
        return this;
    }

    int weight(Theme theme) {
        return weights.get(theme);
    }

    boolean losesAnUpload() {
        return weather.isFaulty() && scheduler.chance(lostUploads);
    }

    /** What a job does with its data and delete files once it has been refused. */
    void cleanUp(Plan plan) {
        if (plan.ownsFiles) {
            plan.addedPaths().forEach(lake::delete);
        }
    }

    @Override
    public String toString() {
        return weather + " " + weights;
    }
}
