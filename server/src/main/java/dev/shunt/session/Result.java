package dev.shunt.session;

import dev.shunt.algebra.Field;
import dev.shunt.session.copy.CopyFormatter;
import dev.shunt.value.RowCursor;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** What a statement gives. Whoever receives a cursor closes it. */
public sealed interface Result {
    /** There was no statement. */
    record Empty() implements Result {}

    record Done(String tag) implements Result {}

    /** A write, whose tag may be empty until {@link Session#countDeletions} has succeeded. */
    record Written(Supplier<Optional<String>> tag) implements Result {}

    /**
     * @param tag takes the number of rows that were sent
     * @param committed whether they are those of a write that is committed already, so that nothing may stop them
     */
    record Rows(List<Field> fields, RowCursor rows, LongFunction<String> tag, boolean committed) implements Result {
        Rows(List<Field> fields, RowCursor rows, LongFunction<String> tag) {
            this(fields, rows, tag, false);
        }

        Rows asCommitted() {
            return new Rows(fields, rows, tag, true);
        }

        static Rows of(List<Field> fields, Iterator<Object[]> rows, String tag) {
            return of(fields, rows, _ -> tag);
        }

        /** What is left once all the rows have been taken. */
        public Rows exhausted() {
            return of(fields, Collections.emptyIterator(), tag);
        }

        static Rows of(List<Field> fields, Iterator<Object[]> rows, LongFunction<String> tag) {
            var cursor = new RowCursor() {
                @Override
                public Object[] next() {
                    return rows.hasNext() ? rows.next() : null;
                }

                @Override
                public void close() {}
            };
            return new Rows(fields, cursor, tag);
        }
    }

    record CopyOut(CopyFormatter formatter, RowCursor rows) implements Result {}
}
