const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const timeOfDay = new Intl.DateTimeFormat(undefined, { timeStyle: 'medium', hourCycle: 'h23' });
const dateAndTime = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'short', hourCycle: 'h23' });

export const amount = (number) => compact.format(Math.round(number)).replace('K', 'k');
export const count = (number, noun) => `${amount(number)} ${noun}${number === 1 ? '' : 's'}`;
export const clock = (millis) => timeOfDay.format(millis);
export const date = (millis) => dateAndTime.format(millis);

/** For the server's constants, such as rolled_back. */
export const plain = (constant) => constant.replaceAll('_', ' ');

/** In powers of 1,024, as on the command line. */
export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${Number((number / 1024 ** power).toPrecision(3))} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

/** From the processor time of the last minute. */
export const cores = (nanos) => `${(nanos / 60e7).toFixed(1)}% CPU`;

export function duration(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}
