/**
 * Backup files and continuous backups. A continuous backup has one {@link io.viewstamp.cli.backup.HistoryDirectory} for each
 * namespace, with full backups and the logs of the changes between them.
 */
@NullMarked
package io.viewstamp.cli.backup;

import org.jspecify.annotations.NullMarked;
