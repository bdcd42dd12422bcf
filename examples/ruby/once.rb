# Counts ten rides with redis-rb, each exactly once, whichever nodes fail.
#
#   ruby once.rb [HOST:PORT...]
require "redis"
require "securerandom"

# Once sends a write with an id, and repeats it through one node after another. Give each thread its own.
class Once
  # The write may have run, or may yet. REG.RESOLVE settles that within the retry window.
  class OutcomeUnknown < StandardError
    attr_reader :id #: String

    #: (String) -> void
    def initialize(id)
      @id = id
      super("the outcome of #{id} is unknown")
    end
  end

  PASSING = /\A(UNKNOWN|ERR CLUSTERDOWN|ERR TRYAGAIN)\b/
  PATIENCE = 30 # seconds, well within the cluster's retry window

  #: (Array[String]) -> void
  def initialize(addresses)
    # For a cluster with credentials, use rediss://, and add password: and ssl_params: {ca_file:}.
    @nodes = addresses.shuffle.map { |address| Redis.new(url: "redis://#{address}", timeout: 1.5, reconnect_attempts: 0) }
  end

  #: (*String) -> untyped
  def write(*command)
    id = uuid_v7
    deadline = now + PATIENCE
    1.step do |attempt|
      return @nodes.first.call("ONCE", id, *command)
    rescue Redis::BaseError => e
      refused = e.is_a?(Redis::CommandError) && !PASSING.match?(e.message)
      raise if refused && attempt == 1 # A later refusal says nothing of the attempts before it.
      raise OutcomeUnknown, id if refused || now > deadline

      @nodes.rotate!
      sleep rand * [0.01 * attempt, 0.5].min
    end
  end

  private

  #: () -> Float
  def now = Process.clock_gettime(Process::CLOCK_MONOTONIC)

  # From Ruby 3.3, this is SecureRandom.uuid_v7.
  #: () -> String
  def uuid_v7
    millis = (Time.now.to_r * 1000).to_i
    format("%08x-%04x-7%s", millis >> 16, millis & 0xffff, SecureRandom.uuid[15..])
  end
end

once = Once.new(ARGV.empty? ? (7400..7404).map { |port| "127.0.0.1:#{port}" } : ARGV)
10.times { puts once.write("INCRBY", "example:rides", "1") }
