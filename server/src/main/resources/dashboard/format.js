// Formats numbers, durations and lists for display.

const COMPACT_NUMBER = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

export function formatRate(rate) {
  return COMPACT_NUMBER.format(rate < 10 ? Math.round(10 * rate) / 10 : rate);
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const value = byteCount / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(millis) {
  if (millis < 1000) {
    return `${Math.round(millis)} ms`;
  }
  const seconds = millis / 1000;
  if (seconds < 120) {
    return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatPermille(permille) {
  return `${Math.round(permille / 10)}%`;
}

export function formatTime(timeMillis) {
  return new Date(timeMillis).toLocaleTimeString();
}

/** Returns "1 task" or "2 tasks". */
export function formatQuantity(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatList(names, maxCount = 8) {
  const omittedCount = names.length - maxCount;
  return (
    names.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "")
  );
}
