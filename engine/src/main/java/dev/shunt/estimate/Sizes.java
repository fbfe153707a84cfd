package dev.shunt.estimate;

import java.util.List;

public record Sizes(List<Size> relations) {}
