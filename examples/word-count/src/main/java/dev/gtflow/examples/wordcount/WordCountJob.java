package dev.gtflow.examples.wordcount;

import static dev.gtflow.api.Guarantee.orderedBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the source {@code lines}, and writes each word's running count to {@code counts}. */
public final class WordCountJob implements Job {
  record WordCount(String word, long count) {
    WordCount add(WordCount other) {
      return new WordCount(word, count + other.count);
    }
  }

  private static final Key<String> WORD = Key.ofString("word");

  // The length limit keeps every record far below the maximum size.
  private static final Pattern WORD_PATTERN = Pattern.compile("[\\p{L}\\p{M}\\p{N}]{1,1000}");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    pipeline
        .readLines("lines")
        .flatMap("split", Codecs.ofRecord(WordCount.class), WordCountJob::splitLine)
        .keyBy(WORD, WordCount::word)
        .reduceCommutative("count", WordCount::add)
        .writeTo("counts", orderedBy(WORD).exactlyOnce());
  }

  private static void splitLine(Text line, Emitter<WordCount> words) {
    Matcher matcher = WORD_PATTERN.matcher(line.toString().toLowerCase(Locale.ROOT));
    while (matcher.find()) {
      words.emit(new WordCount(matcher.group(), 1));
    }
  }
}
