package io.viewstamp.statemachine;

/**
 * The writes that pass while no checkpoint fits on a member's disk. Each kind has its own allowance, so that frequent
 * writes which free nothing do not block the deletion that ends the shortage.
 */
public enum DeletionStep {
    CLIENT_REGISTRATION,

    /** Nodes write to delete a namespace. */
    NODE_WRITE,

    /** A deletion that is conditional or frees little. */
    SMALL_DELETION,

    LARGE_DELETION
}
