/** What a replica does to read and change the collections that its store keeps in pages. */
@NullMarked
package io.steadytail.replica.paged;

import org.jspecify.annotations.NullMarked;
