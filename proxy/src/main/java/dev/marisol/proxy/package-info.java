/**
 * A reverse proxy on Netty's codecs and the controls library. A {@link
 * dev.marisol.proxy.ProxyServer} runs one {@code ProxyLoop} for each event loop. A loop owns its
 * client connections and its upstream connections, and an {@code Exchange} joins one stream of each
 * for the duration of a request. Classes are confined to their loop unless they state otherwise.
 */
package dev.marisol.proxy;
