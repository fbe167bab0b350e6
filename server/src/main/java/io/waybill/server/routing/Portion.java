package io.waybill.server.routing;

import java.util.List;

/**
 * The part of the weight that this node has earned which its cores can carry. It falls while the node is short of cores and another
 * has some to spare, and grows while the node has some itself. So nothing moves while no node is short, or while all are.
 * See journal/spare-cores.md.
 */
final class Portion {
    /** From this fullness on, a node's cores make it late in all that it does, also where no wait for one shows. */
    static final double FULL = 0.75;

    /** Nodes whose fullness differs by less are level. A table that moves is cold, which would cost more than it gains. */
    static final double LEVEL = 0.1;

    /** A node that works as much as the others keeps this part, since a heavy table would fill any other node too. */
    static final double LEAST = 0.5;

    /** In a tick, the portion changes by this times the difference in fullness. */
    private static final double PACE = 0.05;

    /** For so many ticks its dry runs remember one stall, or it may be the first to feel a burst that all have. */
    private static final int PATIENCE = 10;

    /** The heirs are busy with cold tables for a while, and a queue that has drained leaves a lull. */
    private static final int REST = 30;

    private double part = 1;
    private long ticksInExcess;
    private int restLeft;

    double get() {
        return part;
    }

    /** How much fuller than this one the fullest of the others is, if that one is full and they are not level. */
    static double spare(double fullness, List<Load> others) {
        double fullest = fullest(others);
        return fullest >= FULL && fullest - fullness > LEVEL ? fullest - fullness : 0;
    }

    void tick(Load own, List<Load> others) {
        // A node with less weight than this one takes tables by growing.
        double excess = others.stream()
                .filter(other -> other.weight() >= own.weight())
                .mapToDouble(other -> own.fullness() - other.fullness())
                .max()
                .orElse(0);
        double spare = spare(own.fullness(), others);
        ticksInExcess = own.isShort() && excess > LEVEL ? ticksInExcess + 1 : 0;
        if (ticksInExcess > PATIENCE) {
            double usual = others.stream().mapToInt(Load::millicores).average().orElseThrow();
            double least = LEAST * Math.min(1, own.millicores() / Math.max(1, usual));
            // Beside idle nodes the cause is often a burst on one hot table, which may end before that moves.
            part = Math.max(part - PACE * Math.min(excess, 1 - FULL), Math.min(part, least));
            restLeft = REST;
        } else if (restLeft > 0) {
            restLeft--;
        } else if (spare > 0 || Math.max(own.fullness(), fullest(others)) < FULL) {
            part = Math.min(1, part + PACE * Math.max(spare, LEVEL));
        }
    }

    private static double fullest(List<Load> others) {
        return others.stream().mapToDouble(Load::fullness).max().orElse(0);
    }
}
