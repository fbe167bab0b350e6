package io.waybill.client;

import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A list that is fetched when it is first used. One that is only iterated is never held in memory. */
final class LazyList<T> extends AbstractList<T> implements Serializable {
    private static final long serialVersionUID = 1;

    private final transient Supplier<Stream<T>> source;
    private final transient Lazy<List<T>> held;

    LazyList(Supplier<Stream<T>> source) {
        this.source = source;
        this.held = new Lazy<>(() -> source.get().toList());
    }

    @Override
    public Iterator<T> iterator() {
        return held.isKnown() ? held.get().iterator() : source.get().iterator();
    }

    /** The inherited one would ask for the size. */
    @Override
    public Spliterator<T> spliterator() {
        return Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED);
    }

    @Override
    public T get(int index) {
        return held.get().get(index);
    }

    @Override
    public int size() {
        return held.get().size();
    }

    private Object writeReplace() {
        return new ArrayList<>(held.get());
    }
}
