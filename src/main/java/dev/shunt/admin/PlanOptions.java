package dev.shunt.admin;

import java.util.Optional;

public record PlanOptions(boolean fullRefresh, boolean allowRebuild, boolean allowDataLoss, Optional<Budget> budget) {}
