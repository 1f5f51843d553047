package dev.gtflow.server.http;

import dev.gtflow.protocol.metrics.Metrics.Sample;
import dev.gtflow.protocol.wire.Bytes;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;

/** Renders metric samples in the Prometheus text format. */
final class PrometheusExporter {
  private PrometheusExporter() {}

  static HttpReply renderSamples(List<Sample> samples) {
    List<MetricSnapshot> families =
        samples.stream().collect(Collectors.groupingBy(Sample::name)).values().stream()
            .map(series -> series.get(0).isCounter() ? createCounter(series) : createGauge(series))
            .toList();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    try {
      writer.write(text, new MetricSnapshots(families));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new HttpReply(200, writer.getContentType(), Bytes.wrap(text.toByteArray()));
  }

  private static MetricSnapshot createCounter(List<Sample> series) {
    // The writer appends the suffix.
    String name = series.get(0).name().replaceFirst("_total$", "");
    CounterSnapshot.Builder family =
        CounterSnapshot.builder().name(name).help(series.get(0).help());
    for (Sample sample : series) {
      family.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(createLabels(sample))
              // A job can overflow its counter, and a negative value would fail the page.
              .value(Math.max(0, sample.value()))
              .build());
    }
    return family.build();
  }

  private static MetricSnapshot createGauge(List<Sample> series) {
    GaugeSnapshot.Builder family =
        GaugeSnapshot.builder().name(series.get(0).name()).help(series.get(0).help());
    for (Sample sample : series) {
      family.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(createLabels(sample))
              .value(sample.value())
              .build());
    }
    return family.build();
  }

  private static Labels createLabels(Sample sample) {
    return Labels.of(sample.labels().toArray(String[]::new));
  }
}
