package io.waybill.tables.validity;

import java.util.Locale;
import java.util.stream.IntStream;

/** For suggesting the name that was meant. */
public final class Spelling {
    private Spelling() {}

    /** The Levenshtein distance, where letter case and the kind of punctuation do not count. */
    public static int edits(String known, String spelling) {
        String mine = plain(known);
        String theirs = plain(spelling);
        int[] above = IntStream.rangeClosed(0, theirs.length()).toArray();
        for (int i = 0; i < mine.length(); i++) {
            int[] row = new int[above.length];
            row[0] = i + 1;
            for (int j = 0; j < theirs.length(); j++) {
                int replaced = above[j] + (mine.charAt(i) == theirs.charAt(j) ? 0 : 1);
                row[j + 1] = Math.min(replaced, Math.min(row[j], above[j + 1]) + 1);
            }
            above = row;
        }
        return above[theirs.length()];
    }

    private static String plain(String key) {
        return key.toLowerCase(Locale.ROOT).replaceAll("[-_]", ".");
    }
}
