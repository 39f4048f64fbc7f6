/**
 * The system calls that Netty lacks, for 64-bit Linux.
 *
 * <p>It is the only code of the client that uses {@code java.lang.foreign}. Java 21 has that API as
 * a preview, which its compiler guards and its runtime does not. So this package is compiled by a
 * later JDK for Java 21, calls only what both have, and shows none of it in its own API.
 */
@NullMarked
package io.steadytail.linux;

import org.jspecify.annotations.NullMarked;
