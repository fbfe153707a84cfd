package dev.shunt.cli.show;

import dev.shunt.change.ChangeClass;
import picocli.CommandLine.Help.Ansi;

/** Colours, or none. Colour only repeats what the text says. */
public record Palette(boolean coloured) {
    public static final Palette PLAIN = new Palette(false);

    /** Plain off a terminal, and under NO_COLOR. */
    public static Palette ofTerminal() {
        return new Palette(Ansi.AUTO.enabled());
    }

    public String bold(String text) {
        return paint(1, text);
    }

    String faint(String text) {
        return paint(2, text);
    }

    String red(String text) {
        return paint(31, text);
    }

    String green(String text) {
        return paint(32, text);
    }

    String of(ChangeClass changeClass, String text) {
        return switch (changeClass) {
            case METADATA -> paint(36, text);
            case BACKFILL -> paint(33, text);
            case REBUILD -> red(text);
            case GREEN -> green(text);
        };
    }

    private String paint(int code, String text) {
        return coloured ? "\033[" + code + "m" + text + "\033[0m" : text;
    }
}
