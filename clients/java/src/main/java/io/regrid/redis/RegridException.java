package io.regrid.redis;

/** A call of {@link Registers} has failed. {@link Outcomes} tells whether it may have taken effect. */
public class RegridException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    RegridException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns the first word of the error reply, but the second of {@code ERR TRYAGAIN} and {@code ERR CLUSTERDOWN}. */
    public String code() {
        return getMessage().replaceFirst("^ERR (?=(TRYAGAIN|CLUSTERDOWN) )", "").split(" ", 2)[0];
    }

    boolean isOutage() {
        return code().matches("UNKNOWN|TRYAGAIN|CLUSTERDOWN");
    }
}
