package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.unnamed;

import dev.shunt.expression.builtin.Casts;
import dev.shunt.expression.builtin.Series;
import dev.shunt.value.Interval;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;

/** The descriptors of the two functions that {@code generate_series} is made of. */
final class SeriesFunctions {
    private SeriesFunctions() {}

    static FunctionDescriptor length() {
        return unnamed()
                .takes("T, T, T, text -> bigint", Kind.INT, Kind.BIGINT, Kind.NUMERIC)
                .by(o -> o.many(a -> Series.length(Casts.exactly(a[0]), Casts.exactly(a[1]), Casts.exactly(a[2]))))
                .takes("T, T, interval, text -> bigint", Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
                .by(o -> o.inZone((a, zone) -> Series.length(a[0], a[1], (Interval) a[2], zone)));
    }

    static FunctionDescriptor value() {
        return unnamed()
                .takes("T, bigint, T, text -> T", Kind.INT, Kind.BIGINT)
                .by(o -> o.ternary((Long start, Long number, Long step) -> start + (number - 1) * step))
                .takes("numeric, bigint, numeric, text -> numeric")
                .by(o -> o.ternary((BigDecimal start, Long number, BigDecimal step) ->
                        number == 1 ? start : start.add(step.multiply(BigDecimal.valueOf(number - 1)))))
                .takes("T, bigint, interval, text -> T", Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
                .by(o -> {
                    var series = new Series();
                    return o.inZone((a, zone) -> series.value(a[0], (Long) a[1], (Interval) a[2], zone));
                })
                .givesNulls()
                .neverFails();
    }
}
