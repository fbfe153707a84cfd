import dev.shunt.value.Gregorian;
import java.lang.management.ManagementFactory;
import java.time.LocalDate;
import java.util.SplittableRandom;

/** date_trunc('month') by our calendar or by java.time. Run: java -cp sql/target/classes CalendarProbe.java ours|jdk */
class CalendarProbe {
    public static void main(String[] arguments) {
        boolean ours = arguments[0].equals("ours");
        long[] days = new SplittableRandom(1).longs(1 << 16, 19_000, 21_000).toArray();
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 5; round++) {
            long start = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes(), sum = 0;
            for (int i = 0; i < 500; i++) {
                sum += truncate(days, ours);
            }
            double calls = 500.0 * days.length;
            System.out.printf("%s: %.1f ns and %.1f bytes a call (%d)%n", arguments[0], (threads.getCurrentThreadCpuTime() - start) / calls,
                    (threads.getCurrentThreadAllocatedBytes() - bytes) / calls, sum);
        }
    }

    static long truncate(long[] days, boolean ours) {
        long sum = 0;
        for (long day : days) {
            if (ours) {
                Gregorian.Day parts = Gregorian.day(day);
                sum += Gregorian.days(parts.year(), parts.month(), 1);
            } else {
                LocalDate parts = LocalDate.ofEpochDay(day);
                sum += LocalDate.of(parts.getYear(), parts.getMonthValue(), 1).toEpochDay();
            }
        }
        return sum;
    }
}
