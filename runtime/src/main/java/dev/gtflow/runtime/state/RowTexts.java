package dev.gtflow.runtime.state;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.api.codec.Words;
import java.util.Arrays;

/**
 * Stores text in two words of a row: up to 15 bytes and their count, or a mark that the text equals
 * the row's key. The code of {@link RowStateGenerator} calls it.
 */
final class RowTexts {
  static final int WORD_COUNT = 2;

  private static final int MAX_LENGTH = 15;
  private static final int LENGTH_SHIFT = 56;
  private static final long KEY_MARK = -1;

  /** The result of the last successful {@link #tryPackString} or {@link #tryPackText}. */
  long packedFirstWord;

  long packedSecondWord;

  private final KeyedStore store;
  private final byte[] buffer = new byte[WORD_COUNT * Long.BYTES];

  /** The store's last string that was read, which a record's later states often read or write. */
  private String lastString = "";

  private long lastFirstWord;
  private long lastSecondWord;

  RowTexts(KeyedStore store) {
    this.store = store;
  }

  String readString(long[] words, int offset) {
    long second = words[offset + 1];
    if (second == KEY_MARK) {
      String key = store.findStringKey();
      return key != null ? key : readText(words, offset).toString();
    }
    if (second == lastSecondWord && words[offset] == lastFirstWord) {
      return lastString;
    }
    // A key table stores the length plus 1.
    lastString = store.strings.getString(words[offset], second + (1L << LENGTH_SHIFT));
    lastFirstWord = words[offset];
    lastSecondWord = second;
    return lastString;
  }

  Text readText(long[] words, int offset) {
    byte[] bytes =
        words[offset + 1] == KEY_MARK
            ? store.copyCurrentKey()
            : viewText(words[offset], words[offset + 1]).toByteArray();
    return Text.wrap(bytes, 0, bytes.length);
  }

  /** Returns false if the string does not fit. */
  @SuppressWarnings("ReferenceEquality") // An equal string merely takes the longer way.
  boolean tryPackString(String value) {
    if (value == lastString) {
      return setPackedWords(lastFirstWord, lastSecondWord);
    }
    return requireNonNull(value) == store.findStringKey()
        ? setPackedWords(0, KEY_MARK)
        : tryPackCharacters(value);
  }

  /** Returns false if the text does not fit. */
  boolean tryPackText(Text value) {
    if (value.getLength() > MAX_LENGTH) {
      return value.equals(store.getCurrentKey()) && setPackedWords(0, KEY_MARK);
    }
    Arrays.fill(buffer, (byte) 0);
    System.arraycopy(value.getArray(), value.getOffset(), buffer, 0, value.getLength());
    buffer[MAX_LENGTH] = (byte) value.getLength();
    return setPackedWords(Words.getWord(buffer, 0), Words.getWord(buffer, Long.BYTES));
  }

  private boolean tryPackCharacters(String value) {
    int length = value.length();
    long first = Utf8.packAscii(value, 0);
    long second = Utf8.packAscii(value, Long.BYTES);
    return (length <= MAX_LENGTH && (first | second) >= 0)
        ? setPackedWords(first, second | ((long) length << LENGTH_SHIFT))
        : tryPackText(Text.of(value));
  }

  private Text viewText(long first, long second) {
    Words.setWord(buffer, 0, first);
    Words.setWord(buffer, Long.BYTES, second);
    return Text.wrap(buffer, 0, (int) (second >>> LENGTH_SHIFT));
  }

  private boolean setPackedWords(long first, long second) {
    packedFirstWord = first;
    packedSecondWord = second;
    return true;
  }
}
