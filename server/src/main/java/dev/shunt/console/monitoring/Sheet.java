package dev.shunt.console.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** One scrape's figures. They are all kept elsewhere, so there is no registry. Each name gets the prefix {@code shunt_}. */
final class Sheet {
    private static final String PREFIX = "shunt_";

    private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

    void gauge(String name, String help, Number value) {
        each(List.of(value), _ -> Labels.EMPTY).gauge(name, help, number -> number);
    }

    /** Its name gets the suffix {@code _total}. */
    void counter(String name, String help, Number value) {
        each(List.of(value), _ -> Labels.EMPTY).counter(name, help, number -> number);
    }

    <T> Series<T> each(Collection<T> things, Function<T, Labels> labels) {
        return new Series<>(things, labels);
    }

    /** Metrics that have a value for each of some things. */
    final class Series<T> {
        private final Collection<T> things;
        private final Function<T, Labels> labels;

        private Series(Collection<T> things, Function<T, Labels> labels) {
            this.things = things;
            this.labels = labels;
        }

        void gauge(String name, String help, Function<T, Number> value) {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(PREFIX + name).help(help);
            things.forEach(thing -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(labels.apply(thing))
                    .value(value.apply(thing).doubleValue())
                    .build()));
            metrics.metricSnapshot(gauge.build());
        }

        void counter(String name, String help, Function<T, Number> value) {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(PREFIX + name).help(help);
            things.forEach(thing -> counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(labels.apply(thing))
                    .value(value.apply(thing).doubleValue())
                    .build()));
            metrics.metricSnapshot(counter.build());
        }
    }

    String text() {
        return PrometheusTextFormatWriter.create().toDebugString(metrics.build());
    }
}
