/** What machines ask: Prometheus for metrics, and a load balancer whether to send clients here. */
package dev.shunt.console.monitoring;
