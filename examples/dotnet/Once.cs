// Counts ten rides with StackExchange.Redis, each exactly once, whichever nodes fail. It has not been run with that library itself.
//
//   dotnet run Once.cs -- [HOST:PORT...]
#:package StackExchange.Redis@2.8.58
#:property PublishAot=false

using System.Diagnostics;
using System.Text.RegularExpressions;
using StackExchange.Redis;

// For a cluster with credentials, set Password and Ssl, and call TrustIssuer with ca.pem.
var options = new ConfigurationOptions
{
    AbortOnConnectFail = false,
    ConnectTimeout = 1500,
    AsyncTimeout = 1500,
    BacklogPolicy = BacklogPolicy.FailFast, // Otherwise a write waits for its node to come back.
};
foreach (string address in args.Length > 0 ? args : Enumerable.Range(7400, 5).Select(port => $"127.0.0.1:{port}"))
{
    options.EndPoints.Add(address);
}
using ConnectionMultiplexer redis = await ConnectionMultiplexer.ConnectAsync(options);
var once = new Once(redis);
for (int ride = 0; ride < 10; ride++)
{
    Console.WriteLine(await once.WriteAsync("INCRBY", "example:rides", "1"));
}

/// <summary>The write may have run, or may yet. REG.RESOLVE settles that within the retry window.</summary>
sealed class OutcomeUnknownException(string id, Exception cause) : Exception($"the outcome of {id} is unknown", cause)
{
    public string Id { get; } = id;
}

/// <summary>Sends a write with an id, and repeats it through one node after another. Tasks can share one.</summary>
sealed class Once(IConnectionMultiplexer redis)
{
    static readonly Regex Passing = new(@"^(UNKNOWN|ERR CLUSTERDOWN|ERR TRYAGAIN)\b");
    static readonly TimeSpan Patience = TimeSpan.FromSeconds(30); // well within the cluster's retry window

    // Any node serves any key. An IDatabase would choose one by itself, and keep choosing a frozen one.
    readonly IServer[] nodes = [.. redis.GetEndPoints(configuredOnly: true).Select(address => redis.GetServer(address))];
    volatile int lastGood = Random.Shared.Next(1 << 20);

    public async Task<RedisResult> WriteAsync(params string[] command)
    {
        string id = Guid.CreateVersion7().ToString();
        object[] words = [id, .. command];
        var clock = Stopwatch.StartNew();
        for (int attempt = 1, node = lastGood; ; attempt++, node++)
        {
            try
            {
                RedisResult reply = await nodes[node % nodes.Length].ExecuteAsync("ONCE", words);
                lastGood = node % nodes.Length;
                return reply;
            }
            catch (Exception e) when (e is RedisException or RedisTimeoutException)
            {
                bool refused = e is RedisServerException && !Passing.IsMatch(e.Message);
                if (refused && attempt == 1) // A later refusal says nothing of the attempts before it.
                {
                    throw;
                }
                if (refused || clock.Elapsed > Patience)
                {
                    throw new OutcomeUnknownException(id, e);
                }
                await Task.Delay(Random.Shared.Next(Math.Min(10 * attempt, 500)));
            }
        }
    }
}
